//! The network's definition and its validator sets.

use saltmarsh_types::{
    Epoch, Genesis, Height, NetworkId, Parameters, ProtocolVersion, ValidatorSet,
};
use serde::{Deserialize, Serialize};

#[cfg(feature = "openapi")]
use crate::schema::*;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct NetworkResponse {
    pub network_id: NetworkId,
    pub network_name: String,
    pub currency: String,
    pub currency_scale: u8,
    /// The protocol version of the next block.
    #[cfg_attr(feature = "openapi", schema(value_type = u16))]
    pub protocol_version: ProtocolVersion,
    /// The parameters of the next block.
    #[cfg_attr(feature = "openapi", schema(value_type = Object))]
    pub parameters: Parameters,
    pub finalized_height: Height,
}

impl NetworkResponse {
    /// `validators` is the set of the block after `finalized_height`.
    pub fn new(genesis: &Genesis, validators: &ValidatorSet, finalized_height: Height) -> Self {
        let fields = genesis.fields();
        Self {
            network_id: *genesis.network_id(),
            network_name: fields.network_name.clone(),
            currency: fields.currency.clone(),
            currency_scale: fields.currency_scale,
            protocol_version: validators.protocol_version(),
            parameters: *validators.parameters(),
            finalized_height,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct GenesisResponse {
    /// The contents of the genesis file.
    #[cfg_attr(feature = "openapi", schema(value_type = Object))]
    pub genesis: Genesis,
    pub finalized_height: Height,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::IntoParams), into_params(parameter_in = Query))]
#[serde(deny_unknown_fields)]
pub struct ValidatorsQuery {
    /// By default, the epoch of the next block.
    pub epoch: Option<Epoch>,
    pub min_height: Option<Height>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ValidatorsResponse {
    /// The contents of a validator set file.
    #[cfg_attr(feature = "openapi", schema(value_type = Object))]
    pub validators: ValidatorSet,
    pub finalized_height: Height,
}
