//! Other names of collections.

use raftvec_api::alias_change::Kind;
use raftvec_api::limits::MAX_ALIAS_COUNT;
use raftvec_api::{AliasChange, UpdateAliasesRequest};
use raftvec_auth::Action;
use serde::Deserialize;
use serde_json::{Value, json};

use super::collections::get_spec;
use crate::context::Context;
use crate::error::HttpResult;
use crate::json::bounded::BoundedList;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UpdateBody {
    actions: BoundedList<AliasAction, MAX_ALIAS_COUNT>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
enum AliasAction {
    #[serde(rename = "create_alias")]
    Create {
        alias_name: String,
        collection_name: String,
    },
    #[serde(rename = "rename_alias")]
    Rename {
        old_alias_name: String,
        new_alias_name: String,
    },
    #[serde(rename = "delete_alias")]
    Delete { alias_name: String },
}

pub async fn update_aliases(context: Context) -> HttpResult {
    context.get_client(Action::Administer)?;
    let UpdateBody { actions } = context.parse_body()?;
    let client = context.get_admin_client()?;
    let changes = Vec::from_iter(actions.into_iter().map(|action| {
        let (alias, kind) = match action {
            AliasAction::Create {
                alias_name,
                collection_name,
            } => (alias_name, Some(Kind::Collection(collection_name))),
            AliasAction::Rename {
                old_alias_name,
                new_alias_name,
            } => (old_alias_name, Some(Kind::NewName(new_alias_name))),
            AliasAction::Delete { alias_name } => (alias_name, None),
        };
        AliasChange { alias, kind }
    }));
    client
        .update_aliases(UpdateAliasesRequest { changes })
        .await?;
    Ok(context.build_response(true))
}

pub async fn list_aliases(context: Context) -> HttpResult {
    format_aliases(&context, |_| true).await
}

pub async fn list_collection_aliases(context: Context) -> HttpResult {
    let spec = get_spec(&context).await?;
    format_aliases(&context, |collection| collection == spec.name).await
}

async fn format_aliases(context: &Context, is_selected: impl Fn(&str) -> bool) -> HttpResult {
    let client = context.get_client(Action::ReadTopology)?;
    let topology = client.fetch_current_topology().await?;
    context.observe_topology(&topology);
    let aliases = (topology.aliases.iter())
        .filter(|(_, collection)| is_selected(collection))
        .map(|(alias, collection)| json!({"alias_name": alias, "collection_name": collection}));
    Ok(context.build_response(json!({"aliases": Value::from_iter(aliases)})))
}
