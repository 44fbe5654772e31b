//! OpenAPI schemas of the other modules' types that appear in HTTP documents.

use utoipa::{
    PartialSchema, ToSchema,
    openapi::{ArrayBuilder, KnownFormat, ObjectBuilder, RefOr, Schema, SchemaFormat, Type},
};

use crate::{
    ids::{BankId, Digest, JobId},
    job::FailureReason,
    policy::PolicyId,
    receipt::Jwks,
    subject::RequestKey,
    time::Timestamp,
    verdict::{Verdict, VerdictKey},
};

macro_rules! implement_schemas {
    ($($name:ty => $builder:expr,)*) => {$(
        impl ToSchema for $name {}

        impl PartialSchema for $name {
            fn schema() -> RefOr<Schema> {
                $builder.into()
            }
        }
    )*};
}

fn build_string() -> ObjectBuilder {
    ObjectBuilder::new().schema_type(Type::String)
}

fn build_hex_string(byte_count: usize) -> ObjectBuilder {
    build_string().pattern(Some(format!("^[0-9a-fA-F]{{{}}}$", 2 * byte_count)))
}

fn build_record(members: &[&str], member_type: Type) -> ObjectBuilder {
    members.iter().fold(ObjectBuilder::new(), |record, &name| {
        let member = ObjectBuilder::new().schema_type(member_type.clone());
        record.property(name, member).required(name)
    })
}

implement_schemas! {
    JobId => build_hex_string(16),
    Digest => build_hex_string(32),
    VerdictKey => build_hex_string(32),
    RequestKey => build_hex_string(32),
    PolicyId => build_record(&["name"], Type::String)
        .property("version", ObjectBuilder::new().schema_type(Type::Integer))
        .required("version"),
    BankId => build_string().pattern(Some("^bank-[0-9]{2,5}$")).examples(["bank-01"]),
    Timestamp => build_string().format(Some(SchemaFormat::KnownFormat(KnownFormat::DateTime))),
    FailureReason => build_string().enum_values(Some(["input_invalid", "input_out_of_range"])),
    Verdict => build_record(&["approved", "dti_ok", "exposure_ok", "stress_ok"], Type::Boolean)
        .property("complete", ObjectBuilder::new().schema_type(Type::Boolean)),
    Jwks => ObjectBuilder::new().required("keys").property(
        "keys",
        ArrayBuilder::new().items(build_record(&["kty", "crv", "alg", "use", "kid", "x"], Type::String)),
    ),
}
