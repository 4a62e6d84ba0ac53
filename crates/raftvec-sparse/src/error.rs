//! The errors of this crate.

/// An argument is invalid. The call changed nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{field} {reason}")]
pub struct InputError {
    /// The path of the invalid field, such as `values[3]`. The caller prepends its own path.
    pub field: String,
    /// The field's value and the rule that it violates.
    pub reason: String,
}

/// Returns an [`InputError`] for `field` unless `condition` holds.
macro_rules! ensure_input {
    ($condition:expr, $field:expr, $($reason:tt)+) => {
        let is_valid: bool = $condition;
        if !is_valid {
            return Err($crate::error::InputError {
                field: $field.into(),
                reason: format!($($reason)+),
            });
        }
    };
}
pub(crate) use ensure_input;

/// A saved index is unreadable or damaged. The caller rebuilds it from the rows.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot load the sparse index: {0}")]
pub struct LoadError(pub(crate) String);

impl From<postcard::Error> for LoadError {
    fn from(error: postcard::Error) -> Self {
        Self(format!("the encoding is invalid: {error}"))
    }
}

/// Returns a [`LoadError`] unless `condition` holds.
macro_rules! ensure_stored {
    ($condition:expr, $($reason:tt)+) => {
        let is_valid: bool = $condition;
        if !is_valid {
            return Err($crate::error::LoadError(format!($($reason)+)));
        }
    };
}
pub(crate) use ensure_stored;

/// [`crate::RowSelector::is_cancelled`] returned true.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the search was cancelled")]
pub struct SearchCancelled;
