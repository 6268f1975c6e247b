/** Serialization primitives. */
package io.sluice.columnar.wire;
