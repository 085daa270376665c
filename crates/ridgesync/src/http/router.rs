//! The table of endpoints, from which both the router and the OpenAPI description are built.

use std::sync::Arc;

use axum::http::{Method, Uri};
use axum::{Json, Router, middleware};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, OpenApi, Ref, RefOr, ResponseBuilder};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use super::directory_id::{check_directory_id, read_directory_id};
use super::error::ApiError;
use super::query_keys::{QueryKeys, check_query_keys};
use super::state::ApiState;
use super::types::ErrorResponse;
use super::{
    access, access_groups, alerts, assignments, attachments, boards, bundles, changes, conflicts, console,
    devices, history, maintenance, monitoring, peers, query, read, transactions,
};

#[derive(utoipa::OpenApi)]
#[openapi(
    info(title = "ridgesync", description = "The local API of one ridgesync node."),
    components(schemas(ErrorResponse)),
    security(("token" = []))
)]
struct Description;

/// Generates the OpenAPI description that `GET /openapi.json` serves.
pub fn build_openapi() -> OpenApi {
    let mut openapi =
        <Description as utoipa::OpenApi>::openapi().merge_from(build_endpoints().into_openapi());
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    openapi.components.get_or_insert_default().add_security_scheme("token", scheme);
    let failure = ResponseBuilder::new()
        .description("The request failed. It changed nothing, unless the code is `outcome_unknown`.")
        .content("application/json", Content::new(Some(Ref::from_schema_name("ErrorResponse"))))
        .build();
    for item in openapi.paths.paths.values_mut() {
        for operation in [&mut item.get, &mut item.post, &mut item.put, &mut item.patch, &mut item.delete]
            .into_iter()
            .flatten()
        {
            if let Some(RefOr::T(success)) = operation.responses.responses.get_mut("200") {
                success.description = "The request succeeded.".to_owned();
            }
            operation.responses.responses.insert("default".to_owned(), failure.clone().into());
        }
    }
    openapi
}

pub(super) fn build_router(state: ApiState, token: &str) -> Router {
    let reject_path = async |uri: Uri| {
        ApiError::new(
            "not_found",
            format!("path {:?} is not an endpoint: /openapi.json lists them", uri.path()),
        )
    };
    let reject_method = async |method: Method, uri: Uri| {
        ApiError::new("method_not_allowed", format!("path {:?} does not accept method {method}", uri.path()))
    };
    let (endpoints, openapi) = build_endpoints().split_for_parts();
    let directory_id = read_directory_id(state.node.data_directory());
    endpoints
        .route_layer(middleware::from_fn_with_state(Arc::new(QueryKeys::new(openapi)), check_query_keys))
        .fallback(reject_path)
        .method_not_allowed_fallback(reject_method)
        .layer(middleware::from_fn_with_state(directory_id, check_directory_id))
        .layer(middleware::from_fn_with_state(Arc::from(token), access::check_access))
        .with_state(state)
        .merge(console::build_router().method_not_allowed_fallback(reject_method))
        .layer(middleware::map_response(access::add_security_headers))
}

fn build_endpoints() -> OpenApiRouter<ApiState> {
    OpenApiRouter::default()
        .routes(routes!(boards::create_board, boards::list_boards))
        .routes(routes!(boards::update_board))
        .routes(routes!(boards::change_replica_set))
        .routes(routes!(assignments::change_assignment))
        .routes(routes!(assignments::list_assignments, assignments::follow_assignments))
        .routes(routes!(boards::list_items))
        .routes(routes!(boards::list_fields))
        .routes(routes!(boards::get_item))
        .routes(routes!(boards::locate_item))
        .routes(routes!(boards::choose_attachment_field))
        .routes(routes!(history::read_item_history))
        .routes(routes!(history::read_device_changes))
        .routes(routes!(conflicts::list_conflicts))
        .routes(routes!(conflicts::accept_conflicts))
        .routes(routes!(transactions::commit_transaction))
        .routes(routes!(transactions::get_transaction_state))
        .routes(routes!(transactions::generate_item_ids))
        .routes(routes!(transactions::find_request))
        .routes(routes!(transactions::resolve_request))
        .routes(routes!(alerts::send_alert, alerts::list_alerts))
        .routes(routes!(alerts::acknowledge_alert))
        .routes(routes!(attachments::add_attachment))
        .routes(routes!(attachments::read_attachment, attachments::remove_attachment))
        .routes(routes!(attachments::get_attachment_status))
        .routes(routes!(attachments::list_attachment_requests))
        .routes(routes!(attachments::cancel_attachment_request))
        .routes(routes!(devices::list_devices))
        .routes(routes!(devices::list_device_boards))
        .routes(routes!(devices::list_holders))
        .routes(routes!(read::read_snapshot))
        .routes(routes!(query::run_query))
        .routes(routes!(changes::stream_changes))
        .routes(routes!(peers::sync_with_peer))
        .routes(routes!(bundles::export_bundle))
        .routes(routes!(bundles::import_bundle))
        .routes(routes!(peers::list_links))
        .routes(routes!(peers::list_sessions))
        .routes(routes!(peers::list_peers, peers::change_peers))
        .routes(routes!(peers::notify_network_changed))
        .routes(routes!(monitoring::get_status))
        .routes(routes!(monitoring::get_metrics))
        .routes(routes!(access_groups::list_access_groups))
        .routes(routes!(access_groups::list_statements, access_groups::submit_statements))
        .routes(routes!(maintenance::submit_notice))
        .routes(routes!(maintenance::compact_history))
        .routes(routes!(maintenance::set_clock_offset))
        .routes(routes!(get_openapi))
}

/// Returns this description.
#[utoipa::path(get, path = "/openapi.json", tag = "monitoring", responses((status = OK, body = Object)))]
async fn get_openapi() -> Json<OpenApi> {
    Json(build_openapi())
}
