/** JDBC and HTTP clients behind one interface. */
package io.sluice.bench.client;
