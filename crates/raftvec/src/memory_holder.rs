//! A child process that makes the sockets of a killed node close at once.
//!
//! Linux frees the memory of a process before it closes its files, which takes up to 40 ms for each
//! GB. Until then neither peers nor clients notice the exit. The child shares the node's address
//! space, so the memory is instead freed by the child's exit, which follows the node's (journal 121).

use std::ffi::{CStr, c_int, c_void};
use std::io::{self, PipeWriter};
use std::os::fd::{AsRawFd, RawFd};
use std::ptr;

use rustix::process::{Pid, WaitOptions, waitpid};

const PROCESS_NAME: &CStr = c"memory-holder";
const STACK_BYTES: usize = 64 << 10;

/// The child exits when this is dropped, or when the process ends in any other way.
pub struct MemoryHolder {
    pid: Pid,
    /// The child waits until it is closed.
    pipe_writer: Option<PipeWriter>,
}

impl MemoryHolder {
    /// The child keeps a copy of each open descriptor and signal handler, so this must precede the
    /// node's sockets, file locks and signal handlers.
    pub fn start() -> io::Result<Self> {
        let (pipe_reader, pipe_writer) = io::pipe()?;
        // Both are leaked, because the child uses them for as long as it exists.
        let descriptors = Box::leak(Box::new([pipe_reader.as_raw_fd(), pipe_writer.as_raw_fd()]));
        let stack = vec![0_u128; STACK_BYTES / size_of::<u128>()].leak();
        // SAFETY: the stack is aligned to 16 bytes, and only the child uses it. `descriptors` has the
        // type that `wait_for_parent_exit` requires.
        let pid = unsafe {
            libc::clone(
                wait_for_parent_exit,
                stack.as_mut_ptr_range().end.cast(),
                libc::CLONE_VM | libc::SIGCHLD,
                ptr::from_mut(descriptors).cast(),
            )
        };
        Ok(Self {
            pid: Pid::from_raw(pid.max(0)).ok_or_else(io::Error::last_os_error)?,
            pipe_writer: Some(pipe_writer),
        })
    }
}

impl Drop for MemoryHolder {
    fn drop(&mut self) {
        self.pipe_writer = None;
        _ = waitpid(Some(self.pid), WaitOptions::empty());
    }
}

/// The child's main function. `descriptors` points to the read and write ends of the pipe.
///
/// It shares the thread-local storage of the thread that started it, so it only makes raw system
/// calls. None of them fails, which would set that thread's `errno`.
extern "C" fn wait_for_parent_exit(descriptors: *mut c_void) -> c_int {
    let mut byte = 0_u8;
    // SAFETY: `descriptors` is never freed or changed. The child has its own descriptor table, the
    // name ends with a null byte, and `byte` is writable.
    unsafe {
        let [reader, writer] = *descriptors.cast::<[RawFd; 2]>();
        libc::syscall(libc::SYS_prctl, libc::PR_SET_NAME, PROCESS_NAME.as_ptr());
        libc::syscall(libc::SYS_close, writer);
        libc::syscall(libc::SYS_read, reader, &raw mut byte, size_of_val(&byte));
    }
    0
}
