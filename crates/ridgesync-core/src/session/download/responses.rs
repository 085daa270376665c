//! Turns the frames of a response into deliveries.

use super::Receiver;
use crate::peer_cache::Direction;
use crate::session::names::decode_names;
use crate::session::resumption::ResumePoint;
use crate::session::sets::{Register, store_baselines};
use crate::session::steps::StepReceiver;
use crate::session::wire::{Message, Purpose, Request, Response, decode_vector};
use crate::{Delivery, Session, SessionError};

impl Session {
    pub(in crate::session) fn receive_response(
        &mut self,
        mut response: Response,
    ) -> Result<(), SessionError> {
        if let (Response::Chunk { hash, total_length, offset, bytes }, Some(_)) =
            (&response, &self.download.outstanding)
        {
            let header = (*hash, *total_length, *offset);
            let Some(whole) = self.reassembly.insert_chunk(header, bytes, &mut self.deliveries)? else {
                return Ok(());
            };
            response = whole;
        }
        // A response is not resumed after an error, nor after its last step.
        let resume_point = self.download.outstanding.as_mut().and_then(|open| open.resume_point.take());
        let resume_point =
            resume_point.filter(|_| !matches!(&response, Response::Step(step) if step.is_last));
        self.receive_frame(response)?;
        if let Some((outstanding, point)) = self.download.outstanding.as_mut().zip(resume_point) {
            outstanding.resume_point = Some(ResumePoint {
                frame_count: point.frame_count.saturating_add(1),
                attempt_count: 0,
                ..point
            });
        }
        Ok(())
    }

    fn receive_frame(&mut self, response: Response) -> Result<(), SessionError> {
        let unexpected = SessionError::Protocol("a response does not fit the outstanding request");
        let Some(outstanding) = &mut self.download.outstanding else { return Err(unexpected) };
        match (response, &outstanding.request, &mut outstanding.receiver) {
            (Response::End { has_more }, request, _) => {
                // A join that this peer has served does not wait for the catch-up of another session.
                let is_for_join = match request {
                    Request::Snapshots { limit, .. } => limit.is_urgent,
                    Request::CatchUp(request) => request.purpose == Purpose::Joining,
                    _ => false,
                };
                self.deliver_buffered();
                self.deliveries.push(Delivery::Streaming(false));
                self.deliveries.extend(is_for_join.then_some(Delivery::CatchingUp(false)));
                self.deliveries.extend(self.is_between_archives().then_some(Delivery::CatchingUp(has_more)));
                self.download.ended = self.download.outstanding.take().map(|ended| (ended, has_more));
            }
            (Response::Begin(begin), Request::CatchUp(request), receiver @ Receiver::None) => {
                *receiver =
                    Receiver::Steps(Box::new(StepReceiver::new(&begin, request, &outstanding.view.0)?));
                if begin.is_coalesced {
                    self.deliveries.push(self.download.lost_responses.increment());
                    outstanding.resume_point =
                        begin.resume_id.map(|id| ResumePoint { id, frame_count: 0, attempt_count: 0 });
                }
                if request.purpose == Purpose::Own {
                    self.progress.expected_entries =
                        self.progress.entries_received.saturating_add(begin.entry_count);
                }
            }
            (Response::Stale(cut), Request::CatchUp(request), _) => {
                let cut = decode_vector(&cut, &request.from)?;
                if request.purpose == Purpose::Own {
                    self.deliveries.push(Delivery::Stale(cut));
                } else if self.config.is_peer_archive {
                    self.deliveries.push(Delivery::Expired(cut));
                }
            }
            (Response::Entries(bytes), _, Receiver::Steps(receiver)) => {
                let entries = receiver.decode_frame(&*self.codec, &bytes);
                self.registration.lock().is_dictionary_suspect |=
                    entries.is_err() && receiver.uses_dictionary;
                receiver.insert_entries(self.gossip.accept_entries(entries?, &mut self.progress));
            }
            (Response::Difference { bytes, entry_count }, _, Receiver::Steps(receiver))
                if receiver.is_coalesced =>
            {
                let result = receiver.decode_difference_frame(&*self.codec, &bytes);
                self.registration.lock().is_dictionary_suspect |= result.is_err();
                result?;
                self.progress.entries_received += u64::from(entry_count);
            }
            (Response::Bulk(bytes), _, Receiver::Steps(receiver)) => {
                receiver.insert_entries(
                    self.gossip.accept_entries(self.codec.decode_bulk(&bytes)?, &mut self.progress),
                );
            }
            (Response::Step(step), Request::CatchUp(request), Receiver::Steps(receiver)) => {
                self.deliveries.push(Delivery::Streaming(true));
                let is_own = request.purpose == Purpose::Own;
                self.deliveries.extend(is_own.then_some(Delivery::CatchingUp(!step.is_last)));
                let cut = receiver.receive_step(&step, &mut self.incoming, &mut self.deliveries)?;
                self.gossip.known_step_count +=
                    u64::from(matches!(self.deliveries.last(), Some(Delivery::Cut(_))));
                if let Some(Delivery::CoalescedStep(coalesced_step)) = self.deliveries.last() {
                    self.registration.share_step(coalesced_step);
                }
                if !step.is_last {
                    return Ok(());
                }
                if is_own {
                    self.registration.lock().is_dictionary_suspect = false;
                    self.download.own_cut = cut.clone();
                }
                if step.is_baseline {
                    let baseline = self.own_registers.create_baseline(&cut);
                    self.deliveries.push(store_baselines(Direction::Outgoing, self.config.peer, &[baseline]));
                }
                self.incoming.set(Register::Reached, &cut);
                self.outgoing.set(Register::Reached, &cut);
                self.send(Message::CutAdopted);
            }
            (response @ (Response::Entries(_) | Response::Bulk(_)), Request::Entries { limit, .. }, _) => {
                let is_urgent = limit.is_urgent;
                let entries = match response {
                    Response::Bulk(bytes) => self.codec.decode_bulk(&bytes)?,
                    Response::Entries(bytes) => self.get_decoder().decode_frame(&bytes)?,
                    _ => return Err(unexpected),
                };
                self.deliver_whole_entries(entries, is_urgent, true)?;
            }
            (Response::Names(bytes), Request::Names { .. }, _) => {
                self.deliveries.push(Delivery::Names(decode_names(&bytes)?))
            }
            (response, _, Receiver::Snapshots(receiver)) => {
                receiver.receive(response, &mut self.deliveries)?
            }
            _ => return Err(unexpected),
        }
        Ok(())
    }

    /// Hands over what the receivers have buffered.
    pub(in crate::session) fn deliver_buffered(&mut self) {
        match self.download.outstanding.as_mut().map(|outstanding| &mut outstanding.receiver) {
            Some(Receiver::Steps(receiver)) => receiver.deliver_entries(&mut self.deliveries),
            Some(Receiver::Snapshots(receiver)) => receiver.deliver_pieces(&mut self.deliveries),
            _ => {}
        }
        self.deliveries.extend(self.reassembly.take_delivery());
    }
}
