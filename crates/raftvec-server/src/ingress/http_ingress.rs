//! The steps that a node and a proxy take for an HTTP request, in one axum layer.
//!
//! Each layer clones and boxes all the layers inside it for every request. A layer for each step
//! cost a proxy about a tenth more CPU time (journal 1661).

use std::sync::Arc;

use axum::Router;
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::Response;
use raftvec_auth::KeyStore;
use raftvec_http::RefusalRecorder;

use crate::ingress::admission::{Admission, Protocol};
use crate::ingress::authentication::attach_caller;
use crate::ingress::scheduling_layer::schedule_request;
use crate::scheduler::Scheduler;

pub struct HttpIngress {
    pub refusals: RefusalRecorder,
    admission: Admission,
    scheduler: Arc<Scheduler>,
}

impl HttpIngress {
    pub fn new(scheduler: Arc<Scheduler>) -> Self {
        Self {
            refusals: RefusalRecorder::default(),
            admission: Admission::new(Protocol::Http),
            scheduler,
        }
    }

    /// Admits and schedules an authenticated request.
    pub async fn run_request<F: Future<Output = Response> + Send + 'static>(
        &self,
        request: Request,
        handle: impl FnOnce(Request) -> F + Send + 'static,
    ) -> Response {
        let schedule = |request| schedule_request(&self.scheduler, Protocol::Http, request, handle);
        self.admission.admit_request(request, schedule).await
    }

    /// Adds a node's layer to `router`. With `keys`, a request needs one of them.
    pub fn add_node_layer(self, router: Router, keys: Option<Arc<KeyStore>>) -> Router {
        router.layer(from_fn_with_state(Arc::new((self, keys)), run_node_request))
    }
}

async fn run_node_request(
    State(state): State<Arc<(HttpIngress, Option<Arc<KeyStore>>)>>,
    request: Request,
    next: Next,
) -> Response {
    let (ingress, keys) = &*state;
    let authenticate = |mut request| async move {
        match attach_caller(&mut request, keys.as_ref()) {
            Ok(()) => (ingress.run_request(request, |request| next.run(request))).await,
            Err(error) => Protocol::Http.format_error(error),
        }
    };
    ingress.refusals.run_request(request, authenticate).await
}
