//! The client of assignments.

use ridgesync_core::{BoardId, Dot};
use ureq::http::Method;

use super::{Client, Result, encode_query};
use crate::http::types::{AssignmentRequest, AssignmentsQuery, TransactionResponse};
use crate::{AssignmentList, FollowRequest};

impl Client {
    /// `PATCH /v1/boards/ID/assignment`
    pub fn change_assignment(&self, board: BoardId, request: &AssignmentRequest) -> Result<Dot> {
        let path = format!("/v1/boards/{board}/assignment");
        Ok(self.send_json::<TransactionResponse>(Method::PATCH, &path, request)?.id)
    }

    /// `GET /v1/assignments`
    pub fn list_assignments(&self, board: Option<BoardId>) -> Result<AssignmentList> {
        self.get_json(&format!("/v1/assignments?{}", encode_query(&AssignmentsQuery { board })))
    }

    /// `PATCH /v1/assignments`
    pub fn follow_assignments(&self, request: &FollowRequest) -> Result<()> {
        self.send_command(Method::PATCH, "/v1/assignments", request)
    }
}
