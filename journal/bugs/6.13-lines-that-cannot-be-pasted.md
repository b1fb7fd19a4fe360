# 6.13: printed commands and advice did not work

- **Found by** a model that tested the cluster, and had not written the code.
- **How it showed:** `init` printed a folder with a space unquoted. `export.sbatch` named too few credentials. The NOSPACE alarm named a program that
  nobody had installed.
- **Cause:** Nobody had followed them.
- **Fix:** Paths are quoted, the script names all four files, and the alarm names the package.
- **Test:** `deploy/experiments::the_lines_that_init_prints_can_be_pasted`.
- **Cost:** None.
