//! Requests and answers as JavaScript has them: like their JSON, but with bytes in a `Uint8Array`.

use js_sys::{Array, Number, Object, Reflect, Uint8Array};
use serde::{Serialize, de::DeserializeOwned};
use swarmpost_core::{Value, decode, encode};
use wasm_bindgen::prelude::*;

pub(crate) fn give(value: &impl Serialize) -> Result<JsValue, JsError> {
    Ok(to_js(&encode(value)?))
}

pub(crate) fn take<T: DeserializeOwned>(value: &JsValue) -> Result<T, JsError> {
    Ok(decode(&from_js(value))?)
}

pub(crate) fn to_js(value: &Value) -> JsValue {
    match value {
        Value::Integer(number) => (i128::from(*number) as f64).into(),
        Value::Float(number) => (*number).into(),
        Value::Bool(truth) => (*truth).into(),
        Value::Text(text) => text.into(),
        Value::Bytes(bytes) => Uint8Array::from(&bytes[..]).into(),
        Value::Array(items) => Array::from_iter(items.iter().map(to_js)).into(),
        Value::Map(fields) => {
            let object = Object::new();
            for (name, field) in fields {
                Reflect::set(&object, &to_js(name), &to_js(field)).ok();
            }
            object.into()
        }
        _ => JsValue::NULL,
    }
}

pub(crate) fn from_js(value: &JsValue) -> Value {
    if let Some(number) = value.as_f64() {
        if Number::is_safe_integer(value) { (number as i64).into() } else { number.into() }
    } else if let Some(truth) = value.as_bool() {
        truth.into()
    } else if let Some(text) = value.as_string() {
        text.into()
    } else if let Some(bytes) = value.dyn_ref::<Uint8Array>() {
        bytes.to_vec().into()
    } else if let Some(items) = value.dyn_ref::<Array>() {
        Value::Array(items.iter().map(|item| from_js(&item)).collect())
    } else if let Some(object) = Object::try_from(value) {
        let fields = Object::entries(object).into_iter().map(|field| Array::from(&field));
        let given = fields.filter(|field| !field.get(1).is_undefined());
        Value::Map(given.map(|field| (from_js(&field.get(0)), from_js(&field.get(1)))).collect())
    } else {
        Value::Null
    }
}
