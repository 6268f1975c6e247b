/** Loading a worker's units ahead of their queries, and copying them from other owners. */
package io.sluice.storage.cache.fill;
