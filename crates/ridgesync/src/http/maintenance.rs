//! An operator's commands: notices, compaction and the clock.

use axum::Json;
use axum::extract::State;
use ridgesync_core::{Dot, DotRange, Notice, SignedNotice};

use super::error::{ApiError, ApiResult};
use super::extract::JsonBody;
use super::types::{ClockRequest, Empty, NoticeRequest};
use crate::Node;

/// 100 years. A transaction keeps its time for good.
const MAX_CLOCK_OFFSET_S: u64 = 36_525 * 86_400;

/// Verifies and stores a revocation or a write-off, which then spreads in meetings.
#[utoipa::path(post, path = "/v1/notices", request_body = NoticeRequest, responses((status = OK, body = Empty)))]
pub(super) async fn submit_notice(
    State(node): State<Node>,
    JsonBody(request): JsonBody<NoticeRequest>,
) -> ApiResult<Json<Empty>> {
    node.submit_notice(parse_notice(request)?).await?;
    Ok(Json(Empty {}))
}

/// Drops archived history now, instead of after the retention period.
#[utoipa::path(post, path = "/v1/compact", responses((status = OK, body = Empty)))]
pub(super) async fn compact_history(State(node): State<Node>, _: JsonBody<Empty>) -> ApiResult<Json<Empty>> {
    node.compact().await?;
    Ok(Json(Empty {}))
}

/// Sets the offset from the system clock.
#[utoipa::path(put, path = "/v1/clock", request_body = ClockRequest, responses((status = OK, body = Empty)))]
pub(super) async fn set_clock_offset(
    State(node): State<Node>,
    JsonBody(ClockRequest { offset_s }): JsonBody<ClockRequest>,
) -> ApiResult<Json<Empty>> {
    if offset_s.unsigned_abs() > MAX_CLOCK_OFFSET_S {
        let message =
            format!("offset_s {offset_s} exceeds the limit of {MAX_CLOCK_OFFSET_S} in either direction");
        return Err(ApiError::new("limit_exceeded", message));
    }
    node.set_clock_offset(offset_s);
    Ok(Json(Empty {}))
}

impl TryFrom<&SignedNotice> for NoticeRequest {
    type Error = crate::Error;

    fn try_from(signed: &SignedNotice) -> crate::Result<Self> {
        let signature = hex::encode(&signed.signature);
        Ok(match signed.notice {
            Notice::Revocation { device } => Self::Revocation { device, signature },
            Notice::RangeRevocation { first, last } => Self::RangeRevocation { first, last, signature },
            Notice::WriteOff { range } => Self::WriteOff {
                first: Dot::new(range.writer, range.first),
                last: range.last_dot(),
                signature,
            },
            _ => {
                let message = "notice is the report of a device: expected a revocation or a write-off";
                return Err(crate::Error::InvalidArgument(message.to_owned()));
            }
        })
    }
}

fn parse_notice(request: NoticeRequest) -> ApiResult<SignedNotice> {
    let (notice, signature) = match request {
        NoticeRequest::Revocation { device, signature } => (Notice::Revocation { device }, signature),
        NoticeRequest::RangeRevocation { first, last, signature } => {
            (Notice::RangeRevocation { first, last }, signature)
        }
        NoticeRequest::WriteOff { first, last, signature } => {
            if first.writer != last.writer || first > last {
                let message =
                    format!("first {first} and last {last} are not an ascending range of one writer");
                return Err(ApiError::invalid_request(message));
            }
            (Notice::WriteOff { range: DotRange { last: last.sequence, ..first.into() } }, signature)
        }
    };
    let signature =
        hex::decode(signature).map_err(|error| ApiError::invalid_request(format!("signature: {error}")))?;
    Ok(SignedNotice { notice, signature })
}
