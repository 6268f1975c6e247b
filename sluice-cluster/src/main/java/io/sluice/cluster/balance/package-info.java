/**
 * Plans the placement map: divides large and busy tenants into shards, and assigns buckets and
 * shards to workers so that both their bytes and their load are even. See journal/shards.md.
 */
package io.sluice.cluster.balance;
