# 7.14: `coffest` was skipped, and `P 1 1 21` got unique axis b

- **Found by** a model that tested frames and files, and had not written the code.
- **How it showed:** A detector at the wrong distance with no message. Streams with an axis that contradicted their group.
- **Cause:** Two swapped letters fell below the likeness that counts as a slip. The axis came from the angles alone.
- **Fix:** A key with a known key's letters is a slip. The group's axis counts where the angles allow it.
- **Test:** `science/other_programs_files::a_key_with_two_letters_swapped_is_refused` and `::the_space_group_names_a_monoclinic_cells_unique_axis`.
- **Cost:** None.
