/** Building segments from the disk tier, from other workers and from source files. */
package io.sluice.storage.cache.load;
