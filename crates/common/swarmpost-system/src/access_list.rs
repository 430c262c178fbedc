//! Keeps other users of a Windows machine out of a folder. On Unix, each file's own mode does that.

#![expect(unsafe_code, reason = "std does not wrap these calls")]

use std::ffi::{CStr, c_void};
use std::io;
use std::os::windows::ffi::OsStrExt;
use std::os::windows::io::{AsRawHandle, FromRawHandle, OwnedHandle};
use std::path::Path;
use std::ptr::null_mut;

use windows_sys::Win32::Foundation::{
    ERROR_ACCESS_DENIED, ERROR_INVALID_FUNCTION, ERROR_NOT_SUPPORTED, LocalFree,
};
use windows_sys::Win32::Security::Authorization::{
    ConvertSidToStringSidA, ConvertStringSecurityDescriptorToSecurityDescriptorA, SDDL_REVISION_1,
};
use windows_sys::Win32::Security::{
    DACL_SECURITY_INFORMATION, GetTokenInformation, PROTECTED_DACL_SECURITY_INFORMATION, SetFileSecurityW,
    TOKEN_QUERY, TOKEN_USER, TokenUser,
};
use windows_sys::Win32::System::Threading::{GetCurrentProcess, OpenProcessToken};

/// Admits only this user, the system and the administrators to an empty folder, and to all that is made in it.
///
/// A drive that keeps no access lists, or does not let this user set one, is left as it is.
pub fn make_private(folder: &Path) -> io::Result<()> {
    // Nothing is inherited from above (P), and each has full access (FA), which files and folders inherit (OICI).
    let list = format!("D:P(A;OICI;FA;;;{})(A;OICI;FA;;;SY)(A;OICI;FA;;;BA)\0", user()?);
    let name = Vec::from_iter(folder.as_os_str().encode_wide().chain([0]));
    let (mut descriptor, what) =
        (Allocated(null_mut()), DACL_SECURITY_INFORMATION | PROTECTED_DACL_SECURITY_INFORMATION);
    // SAFETY: both texts end in a zero, and the size may be null.
    let set = unsafe {
        checked(ConvertStringSecurityDescriptorToSecurityDescriptorA(
            list.as_ptr(),
            SDDL_REVISION_1,
            &mut descriptor.0,
            null_mut(),
        ))?;
        checked(SetFileSecurityW(name.as_ptr(), what, descriptor.0))
    };
    set.or_else(|error| match error.raw_os_error().map(i32::cast_unsigned) {
        Some(ERROR_NOT_SUPPORTED | ERROR_INVALID_FUNCTION | ERROR_ACCESS_DENIED) => Ok(()),
        _ => Err(error),
    })
}

/// This process's user, as an access list names them.
fn user() -> io::Result<String> {
    // It has room for a `TOKEN_USER` and the longest SID, and is aligned for both.
    let (mut token, mut answer, mut bytes) = (null_mut(), [0_u64; 16], 0);
    let mut text = Allocated(null_mut());
    // SAFETY: each result is checked before it is used, and the SID lies in `answer`.
    unsafe {
        checked(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &mut token))?;
        let (token, room) = (OwnedHandle::from_raw_handle(token), size_of_val(&answer) as u32);
        checked(GetTokenInformation(
            token.as_raw_handle(),
            TokenUser,
            answer.as_mut_ptr().cast(),
            room,
            &mut bytes,
        ))?;
        checked(ConvertSidToStringSidA(
            (*answer.as_ptr().cast::<TOKEN_USER>()).User.Sid,
            (&raw mut text.0).cast(),
        ))?;
        Ok(CStr::from_ptr(text.0.cast()).to_string_lossy().into_owned())
    }
}

fn checked(result: i32) -> io::Result<()> {
    if result == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Memory that Windows has handed over.
struct Allocated(*mut c_void);

impl Drop for Allocated {
    fn drop(&mut self) {
        // SAFETY: it is null, or came from `LocalAlloc`.
        unsafe { LocalFree(self.0) };
    }
}
