/** Opens a segment store, checks that it is for this cluster's data, and finds its logs. */
package io.sluice.storage.segmentstore.generation;
