//! The client of access groups.

use ridgesync_core::{BoardId, SignedNotice};
use ring::hmac;
use ureq::http::Method;

use super::{Client, ClientError, Result};
use crate::http::types::{AccessGroupList, CreateBoardRequest, CreateBoardResponse, StatementList};
use crate::{AccessGroup, SignedStatement};

/// Keeps a request below 1 MB.
const STATEMENTS_PER_REQUEST: usize = 256;

impl Client {
    /// `POST /v1/boards`, with every option.
    pub fn create_board_in_group(
        &self,
        name: &str,
        access_group: Option<&str>,
        request_id: Option<&str>,
    ) -> Result<BoardId> {
        let request = CreateBoardRequest {
            name: name.into(),
            access_group: access_group.map(Into::into),
            request_id: request_id.map(Into::into),
        };
        Ok(self.send_json::<CreateBoardResponse>(Method::POST, "/v1/boards", &request)?.id)
    }

    /// A hash of `text` under the API token, for a `request_id` from which no other device may confirm a guess of `text`.
    pub fn compute_keyed_hash(&self, text: &str) -> u128 {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, self.token.as_bytes()), text.as_bytes());
        u128::from_le_bytes(*tag.as_ref().first_chunk().expect("SHA-256 has 32 bytes"))
    }

    /// `GET /v1/access-groups`
    pub fn list_access_groups(&self) -> Result<Vec<AccessGroup>> {
        Ok(self.get_json::<AccessGroupList>("/v1/access-groups")?.access_groups)
    }

    /// `GET /v1/statements`
    pub fn list_statements(&self) -> Result<Vec<SignedNotice>> {
        let StatementList { statements } = self.get_json("/v1/statements")?;
        let notices = statements.iter().map(SignedStatement::to_notice).collect::<crate::Result<_>>();
        notices.map_err(|error| ClientError::InvalidResponse(error.to_string()))
    }

    /// `POST /v1/statements`, in several requests if they are many.
    pub fn submit_statements(&self, notices: &[SignedNotice]) -> Result<()> {
        notices.chunks(STATEMENTS_PER_REQUEST).try_for_each(|notices| {
            let statements = notices.iter().filter_map(SignedStatement::from_notice).collect();
            self.send_command(Method::POST, "/v1/statements", &StatementList { statements })
        })
    }
}
