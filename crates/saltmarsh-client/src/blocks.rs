//! Reads of blocks and headers. They are proven, unless the client is pinned or verifies no proofs.

use std::time::Duration;

use saltmarsh_api::{
    BlockFormat, BlockQuery, BlockResponse, BlockSelector, ClaimRequest, HeaderJson, HeadersQuery,
    HeadersResponse, paths,
};
use saltmarsh_types::{Digest, ExecutedBlock, Header, Height, VerifiedBlock};

use crate::hedge::ReadPolicy;
use crate::reads::MAX_BULK_RESPONSE_BYTES;
use crate::{Client, ClientError, Request, Response};

const BLOCK_SERVICE_TIME: Duration = Duration::from_millis(500);

impl Client {
    pub async fn get_block(
        &self,
        block: impl Into<BlockSelector>,
        include_batches: bool,
    ) -> Result<BlockResponse, ClientError> {
        let selector = block.into();
        if matches!(selector, BlockSelector::Latest) && self.should_prove_blocks() {
            self.poll_validators().await;
            self.raise_min_height(self.shared.finality.get_latest_block().0);
        }
        let min_height = self.get_read_height();
        // The JSON form of batches cannot be compared with their header.
        let needs_binary_block = include_batches && self.should_prove_blocks();
        let query = BlockQuery {
            include_batches: (include_batches && !needs_binary_block).then_some(true),
            format: None,
            min_height,
        };
        let mut request = Request::new(paths::BLOCK, &[&selector], query);
        if query.include_batches.is_some() {
            request = request
                .with_bulk_lane(MAX_BULK_RESPONSE_BYTES)
                .with_service_time(BLOCK_SERVICE_TIME);
        }
        let check_response = |response: Response| async move {
            let body: BlockResponse = response.parse_json()?;
            if body.batches.is_some() != query.include_batches.is_some() {
                return Err(response.build_error("batches does not match include_batches"));
            }
            self.accept_height(body.finalized_height, min_height, &response)
                .await?;
            let height = match selector {
                BlockSelector::Height(height) => height,
                BlockSelector::Latest => body.finalized_height,
            };
            self.prove_headers(height, &[(body.digest, &body.header)], &response)
                .await?;
            Ok(body)
        };
        let body = self
            .execute_read(&request, ReadPolicy::default(), check_response)
            .await?;
        if !needs_binary_block {
            return Ok(body);
        }
        let block = self.get_executed_block(body.header.height).await?;
        Ok(BlockResponse::from_block(&block, body.finalized_height))
    }

    /// Returns the block at `height`, whose header commits to its payload and outcomes.
    pub async fn get_executed_block(&self, height: Height) -> Result<ExecutedBlock, ClientError> {
        let query = BlockQuery {
            include_batches: None,
            format: Some(BlockFormat::Binary),
            min_height: self.get_read_height(),
        };
        let request = Request::new(paths::BLOCK, &[&height], query)
            .with_bulk_lane(MAX_BULK_RESPONSE_BYTES)
            .with_service_time(BLOCK_SERVICE_TIME);
        self.execute_read(&request, ReadPolicy::default(), |response| async move {
            let block: ExecutedBlock = response.decode_body()?;
            if block.header.height != height {
                return Err(response.build_error(format!(
                    "the block has height {}, expected {height}",
                    block.header.height
                )));
            }
            block
                .verify_contents()
                .map_err(|error| response.build_error(error))?;
            let header = HeaderJson::from(&block.header);
            self.prove_headers(height, &[(block.digest, &header)], &response)
                .await?;
            Ok(block)
        })
        .await
    }

    /// Returns up to `limit` consecutive headers. `limit` is at most 1,000.
    pub async fn get_headers(
        &self,
        from_height: Height,
        limit: u32,
    ) -> Result<HeadersResponse, ClientError> {
        let query = HeadersQuery {
            from_height,
            limit: Some(limit),
            min_height: self.get_read_height(),
        };
        let request = Request::new(paths::HEADERS, &[], query)
            .with_bulk_lane(MAX_BULK_RESPONSE_BYTES)
            .with_service_time(BLOCK_SERVICE_TIME);
        self.execute_read(&request, ReadPolicy::default(), |response| async move {
            let body: HeadersResponse = response.parse_json()?;
            if body.headers.len() > limit as usize {
                return Err(response.build_error(format!("there are more than {limit} headers")));
            }
            self.accept_height(body.finalized_height, query.min_height, &response)
                .await?;
            let headers = body.headers.iter();
            let headers = Vec::from_iter(headers.map(|entry| (entry.digest, &entry.header)));
            self.prove_headers(from_height, &headers, &response).await?;
            Ok(body)
        })
        .await
    }

    fn should_prove_blocks(&self) -> bool {
        self.pinned_validator.is_none() && self.shared.options.verify_proofs
    }

    /// Checks that the chain has the `stated` digests and headers of `response` from `from_height`,
    /// and makes the last one the minimum of later reads.
    async fn prove_headers(
        &self,
        from_height: Height,
        stated: &[(Digest, &HeaderJson)],
        response: &Response,
    ) -> Result<(), ClientError> {
        let heights = Vec::from_iter((from_height.0..=u64::MAX).take(stated.len()).map(Height));
        let Some(&last_height) = heights.last() else {
            return Ok(());
        };
        self.accept_height(last_height, None, response).await?;
        if !self.should_prove_blocks() {
            return Ok(());
        }
        let mut proven: Vec<Header> = Vec::new();
        if from_height == Height(0) {
            proven.push(self.genesis().build_block().header);
        }
        let later_heights = heights[proven.len()..].iter();
        let claims = Vec::from_iter(later_heights.map(|&height| ClaimRequest::Block { height }));
        if !claims.is_empty() {
            let finalization = self
                .get_covering_finalization(last_height, response)
                .await?;
            if finalization.header().height == from_height {
                proven.push(finalization.header().clone());
            } else {
                let proof = Box::pin(self.prove_claims(&claims, &finalization, response)).await?;
                let headers = proof.blocks().iter().filter_map(VerifiedBlock::header);
                proven.extend(headers.cloned());
                proven.retain(|header| (from_height..=last_height).contains(&header.height));
            }
        }
        let is_match = |(header, &(digest, json)): (&Header, &(Digest, &HeaderJson))| {
            header.compute_digest() == digest && HeaderJson::from(header) == *json
        };
        match proven.len() == stated.len() && proven.iter().zip(stated).all(is_match) {
            true => Ok(()),
            false => Err(response.build_error("a header differs from its proof")),
        }
    }
}
