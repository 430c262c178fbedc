//! What a request is, and the macros that make one from a function.

use ciborium::Value;
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use swarmpost_base::Now;
use swarmpost_mail::{Error, Result};

use crate::Core;

/// Something that a [`Core`] can be asked.
pub trait Request: Serialize + DeserializeOwned {
    /// The type's own name, for [`Call::name`].
    const NAME: &str;
    /// What it may do.
    const KIND: Kind;
    /// What it gives back.
    type Answer: Serialize + DeserializeOwned;

    /// Does it.
    fn carry_out(self, core: &mut Core, context: &Context) -> Result<Self::Answer>;
}

/// Whatever makes requests of a core, near or far.
pub trait Caller {
    /// Makes one.
    fn call<R: Request>(&self, request: R) -> Result<R::Answer>;
}

/// What a request may do. Each kind is safe to repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It reads one consistent view of the store.
    Query,
    /// It changes the store, in one transaction. Repeated under its [`Key`], it only gives its first answer again.
    Command,
    /// It steers or looks at the links.
    Control,
}

/// Names one command, however often that is sent. Draw it at random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Key(pub [u8; 16]);

/// The circumstances of a request.
#[derive(Clone, Copy, Debug)]
pub struct Context {
    /// The host's clocks.
    pub now: Now,
    /// A caller that cannot outlive the core never repeats a command, and needs none.
    pub key: Option<Key>,
    /// False for a caller with a proxy, while the home's mail could leave by another route.
    pub may_queue: bool,
}

/// Any request, in a form that JSON and CBOR can both carry: `{"name": "LookUp", "with": {"name": "Amina"}}`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Call {
    /// See [`Request::NAME`].
    pub name: String,
    /// The request's fields.
    pub with: Value,
    /// See [`Context::key`].
    #[serde(default)]
    pub key: Option<Key>,
}

impl Call {
    /// Whether it changes nothing, so that the engine need not be driven after it.
    pub fn is_query(&self) -> bool {
        self.named().is_ok_and(|(_, kind, _)| kind == Kind::Query)
    }

    /// Whether it changes the store.
    pub fn is_command(&self) -> bool {
        self.named().is_ok_and(|(_, kind, _)| kind == Kind::Command)
    }

    pub(crate) fn named(&self) -> Result<Named> {
        let found = crate::requests::ALL.iter().copied().flatten().find(|(name, ..)| *name == self.name);
        found.copied().ok_or_else(|| Error::BadCall(format!("nothing is called {:?}", self.name)))
    }
}

/// A request or an answer, as it travels.
pub fn encode(value: &impl Serialize) -> Result<Value> {
    Value::serialized(value).map_err(bad_call)
}

/// The reverse.
pub fn decode<T: DeserializeOwned>(value: &Value) -> Result<T> {
    value.deserialized().map_err(bad_call)
}

fn bad_call(ciborium::value::Error::Custom(why): ciborium::value::Error) -> Error {
    Error::BadCall(why)
}

/// A request's name, and how to carry it out when it is encoded.
pub(crate) type Named = (&'static str, Kind, fn(&mut Core, &Context, &Value) -> Result<Value>);

/// Whether a request can be made by name. The web app's build lists those that its page makes, so that its first load
/// has no code for the others.
const fn is_listed(name: &str) -> bool {
    let Some(list) = option_env!("SWARMPOST_REQUESTS") else { return true };
    let mut rest = list.as_bytes();
    while let Some((start, _)) = rest.split_at_checked(name.len() + 2) {
        if let [b'"', quoted @ .., b'"'] = start
            && quoted.eq_ignore_ascii_case(name.as_bytes())
        {
            return true;
        }
        rest = rest.split_at(1).1;
    }
    false
}

fn left_out(_: &mut Core, _: &Context, _: &Value) -> Result<Value> {
    Err(Error::BadCall("this build leaves it out".into()))
}

pub(crate) const fn named<R: Request>() -> Named {
    if !is_listed(R::NAME) {
        return (R::NAME, R::KIND, left_out);
    }
    (R::NAME, R::KIND, |core, context, with| encode(&decode::<R>(with)?.carry_out(core, context)?))
}

/// Makes each function a struct of that name, whose fields are its other arguments, and lists them all in `$list`.
macro_rules! define {
    ($list:ident, $kind:ident, $run:expr, $(
        $(#[$doc:meta])*
        fn $name:ident($first:tt: $given:ty $(, $field:ident: $type:ty)* $(,)?) -> Result<$answer:ty> $body:block
    )*) => {
        pub(super) const $list: &[crate::request::Named] = &[$(crate::request::named::<$name>()),*];
        $(
            $(#[$doc])*
            #[derive(Clone, serde::Serialize, serde::Deserialize)]
            #[serde(deny_unknown_fields)]
            #[allow(missing_docs)]
            pub struct $name { $(pub $field: $type),* }

            impl crate::Request for $name {
                const NAME: &str = stringify!($name);
                const KIND: crate::Kind = crate::Kind::$kind;
                type Answer = $answer;

                fn carry_out(self, core: &mut crate::Core, context: &crate::Context) -> Result<$answer> {
                    let Self { $($field),* } = self;
                    $run(core, context, |$first: $given| -> Result<$answer> { $body })
                }
            }
        )*
    };
}

macro_rules! queries {
    ($($functions:tt)*) => { crate::request::define!(QUERIES, Query, crate::request::query, $($functions)*); };
}

macro_rules! commands {
    ($($functions:tt)*) => { crate::request::define!(COMMANDS, Command, crate::Core::command, $($functions)*); };
}

macro_rules! controls {
    ($($functions:tt)*) => { crate::request::define!(CONTROLS, Control, crate::request::control, $($functions)*); };
}

pub(crate) use {commands, controls, define, queries};

pub(crate) fn query<T>(
    core: &mut Core,
    context: &Context,
    work: impl FnOnce(&swarmpost_mail::Tx) -> Result<T>,
) -> Result<T> {
    core.read(context.now.wall, work)
}

pub(crate) fn control<T>(core: &mut Core, context: &Context, work: impl FnOnce((&mut Core, Now)) -> T) -> T {
    work((core, context.now))
}
