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
    ConvertSidToStringSidA, ConvertStringSecurityDescriptorToSecurityDescriptorA, GetNamedSecurityInfoW,
    SDDL_REVISION_1, SE_FILE_OBJECT,
};
use windows_sys::Win32::Security::{
    DACL_SECURITY_INFORMATION, GetTokenInformation, OWNER_SECURITY_INFORMATION,
    PROTECTED_DACL_SECURITY_INFORMATION, PSID, SetFileSecurityW, TOKEN_INFORMATION_CLASS, TOKEN_QUERY,
    TokenOwner, TokenUser,
};
use windows_sys::Win32::System::Threading::{GetCurrentProcess, OpenProcessToken};

const SYSTEM: &str = "S-1-5-18";

/// Admits only this user, the system and the administrators to a file, or to a folder and all that is made in it.
///
/// A drive that keeps no access lists, or does not let this user set one, is left as it is.
pub fn make_private(path: &Path) -> io::Result<()> {
    // Nothing is inherited from above (P), and each has full access (FA), which files and folders inherit (OICI).
    let list = format!("D:P(A;OICI;FA;;;{})(A;OICI;FA;;;SY)(A;OICI;FA;;;BA)\0", own_sid(TokenUser)?);
    let name = wide(path);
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

/// Whether this user made a file. One who is elevated makes them in the administrators' name, and so does the system.
pub fn is_own(path: &Path) -> io::Result<bool> {
    let (mut owner, mut descriptor) = (null_mut(), Allocated(null_mut()));
    // SAFETY: the name ends in a zero, what is not asked for may be null, and the SID lies in `descriptor`.
    let owner = unsafe {
        let (name, what) = (wide(path), OWNER_SECURITY_INFORMATION);
        match GetNamedSecurityInfoW(
            name.as_ptr(),
            SE_FILE_OBJECT,
            what,
            &mut owner,
            null_mut(),
            null_mut(),
            null_mut(),
            &mut descriptor.0,
        ) {
            0 => text_of(owner)?,
            code => return Err(io::Error::from_raw_os_error(code.cast_signed())),
        }
    };
    let user = own_sid(TokenUser)?;
    Ok(owner == user || user != SYSTEM && owner == own_sid(TokenOwner)?)
}

fn wide(path: &Path) -> Vec<u16> {
    path.as_os_str().encode_wide().chain([0]).collect()
}

/// This process's user, or the owner of what it makes, as an access list names them.
fn own_sid(which: TOKEN_INFORMATION_CLASS) -> io::Result<String> {
    // Either answer starts with a pointer to its SID. This has room for the longest, and is aligned.
    let (mut token, mut answer, mut bytes) = (null_mut(), [0_u64; 16], 0);
    // SAFETY: each result is checked before it is used, and the SID lies in `answer`.
    unsafe {
        checked(OpenProcessToken(GetCurrentProcess(), TOKEN_QUERY, &mut token))?;
        let (token, room) = (OwnedHandle::from_raw_handle(token), size_of_val(&answer) as u32);
        checked(GetTokenInformation(
            token.as_raw_handle(),
            which,
            answer.as_mut_ptr().cast(),
            room,
            &mut bytes,
        ))?;
        text_of(*answer.as_ptr().cast::<PSID>())
    }
}

/// # Safety
///
/// `sid` must point to one.
unsafe fn text_of(sid: PSID) -> io::Result<String> {
    let mut text = Allocated(null_mut());
    // SAFETY: the text is read only if it has been made.
    unsafe {
        checked(ConvertSidToStringSidA(sid, (&raw mut text.0).cast()))?;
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
