//! Identifies the sender of each request, before its body is read.

use std::net::IpAddr;
use std::sync::Arc;

use axum::Router;
use axum::extract::Request;
use axum::http::uri::Authority;
use axum::http::{HeaderMap, Uri, header};
use axum::middleware::map_request;
use raftvec_api::{Error, ErrorCode, Result};
use raftvec_auth::{Caller, KeyStore};

use crate::ingress::admission::Protocol;

/// Attaches a [`Caller`] to `request`. With `keys`, it needs one of them.
pub fn attach_caller(request: &mut Request, keys: Option<&Arc<KeyStore>>) -> Result<()> {
    let caller = match keys {
        Some(keys) => Caller::authenticate(keys, request.headers())?,
        None => check_origin(request.headers()).map(|()| Caller::UNRESTRICTED)?,
    };
    request.extensions_mut().insert(caller);
    Ok(())
}

/// Applies [`attach_caller`] to each request for the gRPC services of `router`.
pub fn add_authentication_layer(router: Router, keys: Option<Arc<KeyStore>>) -> Router {
    router.layer(map_request(move |mut request: Request| {
        let result = attach_caller(&mut request, keys.as_ref()).map(|()| request);
        std::future::ready(result.map_err(|error| Protocol::Grpc.format_error(error)))
    }))
}

/// Applies [`check_host`] to each request for `router`.
pub fn add_host_check_layer(router: Router, own_address: String) -> Router {
    router.layer(map_request(move |request: Request| {
        let result = check_host(request.headers(), &own_address).map(|()| request);
        std::future::ready(result.map_err(|error| Protocol::Http.format_error(error)))
    }))
}

/// A web page whose name is rebound to a loopback address sends a GET without `Origin`. Only `Host`
/// reveals it to a server without keys and TLS. An IP address or a `.localhost` name cannot be rebound.
pub fn check_host(headers: &HeaderMap, own_address: &str) -> Result<()> {
    let Some(value) = headers.get(header::HOST) else {
        return Ok(());
    };
    let is_allowed = Authority::try_from(value.as_bytes()).is_ok_and(|authority| {
        let host = authority.host();
        let last_label = host.rsplit('.').next().unwrap_or_default();
        host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || last_label.eq_ignore_ascii_case("localhost")
            || (own_address.rsplit_once(':'))
                .is_some_and(|(name, _)| name.eq_ignore_ascii_case(host))
    });
    if is_allowed {
        return Ok(());
    }
    Err(Error::new(
        ErrorCode::PermissionDenied,
        format!(
            "header host is {value:?}; without API keys, it must be an IP address, localhost or {own_address}"
        ),
    ))
}

pub fn is_loopback_host(host: &str) -> bool {
    let ip = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || ip.is_ok_and(|ip| ip.is_loopback())
}

/// A node without keys relies on its loopback address. A browser on the same machine reaches that
/// address on behalf of any web page, and sends a plain POST without asking the server first.
pub fn check_origin(headers: &HeaderMap) -> Result<()> {
    let Some(origin) = headers.get(header::ORIGIN) else {
        return Ok(());
    };
    if Uri::try_from(origin.as_bytes()).is_ok_and(|uri| uri.host().is_some_and(is_loopback_host)) {
        return Ok(());
    }
    Err(Error::new(
        ErrorCode::PermissionDenied,
        format!("header origin is {origin:?}; without API keys, it must be a loopback address"),
    ))
}
