/** Certificates, users and password authentication. */
package io.sluice.server.security;
