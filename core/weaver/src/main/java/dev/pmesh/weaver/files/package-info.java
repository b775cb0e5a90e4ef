/** Guards files and child processes, and labels what is read back. */
package dev.pmesh.weaver.files;
