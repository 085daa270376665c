//! The web console's files, compiled into the binary. They hold no data, so they need no token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

macro_rules! embed_assets {
    ($($name:literal),* $(,)?) => {
        [$((concat!("/console/", $name), include_str!(concat!("../../console/assets/", $name)))),*]
    };
}

pub(super) fn build_router() -> Router {
    let page = ("/", include_str!("../../console/assets/index.html"));
    let assets = embed_assets![
        "alerts.js",
        "api.js",
        "attachments.js",
        "assignment-form.js",
        "board-forms.js",
        "board-view.js",
        "bundles.js",
        "conflict-view.js",
        "controls.js",
        "directory.js",
        "dom.js",
        "field-editors.js",
        "filter-form.js",
        "fleet-view.js",
        "format.js",
        "forms.js",
        "history.js",
        "holders.js",
        "item-forms.js",
        "item-list.js",
        "links.js",
        "main.js",
        "notices.js",
        "query-view.js",
        "status-view.js",
        "status.js",
        "style.css",
        "supply-forms.js",
        "sync.js",
        "writes.js",
    ];
    assets.into_iter().chain([page]).fold(Router::new(), |router, (path, content)| {
        let content_type = match path.rsplit_once('.') {
            Some((_, "js")) => "text/javascript; charset=utf-8",
            Some((_, "css")) => "text/css; charset=utf-8",
            _ => "text/html; charset=utf-8",
        };
        router.route(path, get(async move || ([(header::CONTENT_TYPE, content_type)], content)))
    })
}
