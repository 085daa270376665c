//! Conditions on one field or counter. These types are also the HTTP API's JSON.

use std::cmp::Ordering;
use std::mem::discriminant;

use ridgesync_core::items::{Slot, Value, ValueRef};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::values::{ValueKey, decode_text, find_values};
use crate::text::{Accents, has_leading_zero, parse_decimal};

/// Every integer below this magnitude is exact as an `f64`.
const MIN_INEXACT_INTEGER: f64 = (1u64 << f64::MANTISSA_DIGITS) as f64;

/// Compares a field or a counter with a value. `2` equals `2.0` and `open` equals `Open`, but `Hùng` is not `Hưng`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "a condition with field, op and value")]
pub struct Condition {
    /// The name of a field or a counter.
    pub field: String,
    /// The comparison.
    pub op: Operator,
    /// A string, a number, a boolean, or `null` for an absent field. For `in`, a list of those.
    #[schema(value_type = Value)]
    pub value: Operand,
}

/// `ne` selects exactly the items that `eq` does not. `lt`, `le`, `gt` and `ge` select only values of the operand's type,
/// in the order of `sort`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Operator {
    /// Equal.
    Eq,
    /// Not equal.
    Ne,
    /// Less.
    Lt,
    /// Less or equal.
    Le,
    /// Greater.
    Gt,
    /// Greater or equal.
    Ge,
    /// Equal to one value of a list.
    In,
}

/// What a [`Condition`] compares with. `None` stands for an absent field.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged, try_from = "serde_json::Value")]
pub enum Operand {
    /// For every operator but `in`.
    Value(Option<Value>),
    /// For `in`.
    List(Vec<Option<Value>>),
}

impl Condition {
    /// Compares `field` with one `value`.
    pub fn new(field: impl Into<String>, op: Operator, value: impl Into<Value>) -> Self {
        Self { field: field.into(), op, value: Operand::Value(Some(value.into())) }
    }

    /// Selects the items whose `field` equals one of `values`.
    pub fn any_of(field: impl Into<String>, values: impl IntoIterator<Item: Into<Value>>) -> Self {
        let values = values.into_iter().map(|value| Some(value.into())).collect();
        Self { field: field.into(), op: Operator::In, value: Operand::List(values) }
    }

    /// Fails with the reason if `value` does not fit `op`.
    pub(super) fn check_operand(&self) -> Result<(), String> {
        let is_ordering = !matches!(self.op, Operator::Eq | Operator::Ne | Operator::In);
        let expected = match (&self.value, self.op) {
            (Operand::Value(_), Operator::In) => Some("a list"),
            (Operand::List(_), op) if op != Operator::In => Some("one value"),
            (Operand::Value(None), _) if is_ordering => Some("a string, a number or a boolean"),
            _ => None,
        };
        if let Some(expected) = expected {
            let (value, op) = (serde_json::json!(self.value), serde_json::json!(self.op));
            return Err(format!("is {value}: op {op} expects {expected}"));
        }
        self.value.as_slice().iter().try_for_each(check_finite)
    }
}

/// Fails with the reason if `value` is NaN or infinite.
pub(super) fn check_finite(value: &Option<Value>) -> Result<(), String> {
    match value {
        Some(Value::Float(number)) if !number.is_finite() => {
            Err(format!("has {number}: expected a finite number"))
        }
        _ => Ok(()),
    }
}

impl Operand {
    /// The one value, or the list.
    pub fn as_slice(&self) -> &[Option<Value>] {
        match self {
            Self::Value(value) => std::slice::from_ref(value),
            Self::List(values) => values,
        }
    }
}

/// Unlike an untagged enum's, its error says which values are valid.
impl TryFrom<serde_json::Value> for Operand {
    type Error = serde_json::Error;

    fn try_from(json: serde_json::Value) -> Result<Self, Self::Error> {
        match json.is_array() {
            true => serde_json::from_value(json).map(Self::List),
            false => serde_json::from_value(json).map(Self::Value),
        }
    }
}

/// A [`Condition`], prepared for many items.
#[derive(Clone, Debug)]
pub(super) struct Predicate {
    field: String,
    op: Operator,
    /// The operands other than `None`, ascending by key.
    operands: Vec<(ValueKey, Value)>,
    has_absent_operand: bool,
    /// The first operand's key in the order of `sort`.
    bound: Option<ValueKey>,
    /// Whether text that is a decimal number is compared with `bound` as that number.
    is_text_parsed: bool,
    /// The number that a text `bound` such as `0600` spells, with which numbers are compared.
    numeric_bound: Option<ValueKey>,
}

impl Predicate {
    pub fn new(field: &str, op: Operator, values: &[Option<Value>], coerce_text: bool) -> Self {
        let build_operand =
            |value: &Value| Some((ValueKey::new(value.as_ref(), Accents::Keep)?, value.clone()));
        let mut operands: Vec<_> = values.iter().flatten().filter_map(build_operand).collect();
        if coerce_text {
            let typed = values.iter().flatten().filter(|value| {
                matches!(value, Value::Bool(_) | Value::Int(_) | Value::UInt(_) | Value::Float(_))
            });
            let texts = typed.map(|value| Value::Text(serde_json::json!(value).to_string()));
            operands.extend(texts.filter_map(|text| build_operand(&text)));
        }
        operands.sort_by(|(left, _), (right, _)| left.compare(right));
        let bound = operands.first().and_then(|(_, value)| ValueKey::for_order(value.as_ref()));
        let is_text_parsed = coerce_text && matches!(bound, Some(ValueKey::Number(..)));
        let numeric_bound = match values {
            [Some(Value::Text(text))] if coerce_text && has_leading_zero(text) => {
                parse_decimal(text).and_then(|number| ValueKey::for_order(number.as_ref()))
            }
            _ => None,
        };
        let has_absent_operand = values.contains(&None);
        Self {
            field: field.to_owned(),
            op,
            operands,
            has_absent_operand,
            bound,
            is_text_parsed,
            numeric_bound,
        }
    }

    pub fn field(&self) -> &str {
        &self.field
    }

    /// If a field and a counter have the name, one of them must satisfy the comparison, and for `ne` both.
    pub fn is_satisfied_by(&self, slot: &Slot) -> bool {
        let is_in_range = |value| match self.op {
            Operator::Eq | Operator::Ne | Operator::In => self.has_operand(value),
            Operator::Lt => self.compare_with_bound(value).is_some_and(Ordering::is_lt),
            Operator::Le => self.compare_with_bound(value).is_some_and(Ordering::is_le),
            Operator::Gt => self.compare_with_bound(value).is_some_and(Ordering::is_gt),
            Operator::Ge => self.compare_with_bound(value).is_some_and(Ordering::is_ge),
        };
        let is_found = match find_values(slot, &self.field) {
            (None, None) => self.has_absent_operand,
            (field, count) => field.into_iter().chain(count).any(is_in_range),
        };
        is_found != (self.op == Operator::Ne)
    }

    fn has_operand(&self, value: ValueRef<'_>) -> bool {
        let find_key = |key| self.operands.binary_search_by(|(operand, _)| operand.compare(&key)).is_ok();
        ValueKey::new(value, Accents::Keep).is_some_and(find_key) || self.has_padded_operand(value)
    }

    fn has_padded_operand(&self, value: ValueRef<'_>) -> bool {
        matches!(value, ValueRef::Float(bits) if f64::from_bits(bits).abs() >= MIN_INEXACT_INTEGER)
            && self.operands.iter().any(|(_, operand)| operand.is_padded_form_of(value))
    }

    /// Refines the order of `sort`, so that only equal values compare as equal. `None` if the types differ.
    fn compare_with_bound(&self, value: ValueRef<'_>) -> Option<Ordering> {
        if let (ValueRef::Text(text), true) = (value, self.is_text_parsed) {
            return self.compare_with_bound(parse_decimal(decode_text(text))?.as_ref());
        }
        if self.has_padded_operand(value) {
            return Some(Ordering::Equal);
        }
        let (key, bound) = (ValueKey::for_order(value)?, self.bound.as_ref()?);
        if let (ValueKey::Number(..), Some(numeric_bound)) = (&key, &self.numeric_bound) {
            return Some(key.compare(numeric_bound));
        }
        match (discriminant(&key) == discriminant(bound)).then(|| key.compare(bound))? {
            Ordering::Equal => Some(ValueKey::new(value, Accents::Keep)?.compare(&self.operands.first()?.0)),
            order => Some(order),
        }
    }
}
