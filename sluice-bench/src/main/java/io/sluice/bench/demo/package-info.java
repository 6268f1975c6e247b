/** {@code bin/sluice demo}. */
package io.sluice.bench.demo;
