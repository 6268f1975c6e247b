/** Replacing file groups by merged, divided or rewritten ones. */
package io.sluice.storage.cache.merge;
