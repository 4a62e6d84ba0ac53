//! Makes panics visible that tokio catches inside a task.

use std::cell::Cell;
use std::panic;
use std::sync::Once;

thread_local! {
    static PANIC_MESSAGE: Cell<Option<String>> = const { Cell::new(None) };
}

/// Starts recording panics, and forgets earlier ones of the calling thread.
pub(crate) fn start_recording_panics() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let previous_hook = panic::take_hook();
        panic::set_hook(Box::new(move |information| {
            _ = PANIC_MESSAGE.try_with(|message| message.set(Some(information.to_string())));
            previous_hook(information);
        }));
    });
    take_panic_message();
}

/// Returns the message of the calling thread's last panic, once.
pub(crate) fn take_panic_message() -> Option<String> {
    PANIC_MESSAGE.take()
}
